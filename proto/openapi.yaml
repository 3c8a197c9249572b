openapi: 3.1.0
info:
  title: Meridian
  version: "1"
  license: {name: Apache-2.0, identifier: Apache-2.0}
  description: |
    Write an entity once, and read it back consistently from a key-value store, a search index, an
    archive and a live stream. Every gateway serves this description at `/v1/openapi.yaml`.

    An unknown field in a request is an error. An optional field that is `null` counts as left out, but a write whose only `as_of` or `set_as_of` is `null` is invalid.
    Answers may gain fields. Lengths are limited in bytes of UTF-8, and the keys, names and values
    of one request to 2 MiB. One request names at most 32,768 attributes in all.
servers:
  - url: /
security:
  - {}
  - token: []

paths:
  /v1/write:
    post:
      operationId: write
      summary: Set or remove attributes of one entity
      description: With an `id`, it must name its region, by the id's `stamp` or the header `meridian-region`, unless the cluster has only one. Any other region refuses it.
      parameters: [{$ref: "#/components/parameters/Draw"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/WriteRequest"}
            example: {entity: shipment/1, set: {status: loaded, note: null}}
      responses:
        "200":
          description: It is durable.
          headers: {meridian-level: {$ref: "#/components/headers/Level"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Written"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "410": {$ref: "#/components/responses/TooOld"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}

  /v1/writes:
    post:
      operationId: writes
      summary: Make up to 1,000 plain writes in one call
      description: |
        They are not atomic. Each is a request of its own, with its own `id` and result, and they may be
        logged in any order, except that those to one entity keep theirs. Resend those in the same order. If all are refused, so is the call.
      parameters: [{$ref: "#/components/parameters/Draw"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/WritesRequest"}
            example: {writes: [{entity: shipment/1, set: {status: loaded}}, {entity: shipment/2, set: {status: held}}]}
      responses:
        "200":
          description: How each write ended.
          headers: {meridian-level: {$ref: "#/components/headers/Level"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/WriteResults"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}

  /v1/transact:
    post:
      operationId: transact
      summary: Write several entities at once, if what was read still holds
      description: |
        It commits if nothing in `reads` was written after its `position`, and every condition holds
        just before the commit. It may be resent with the same `id` to any region.
      parameters: [{$ref: "#/components/parameters/Draw"}, {$ref: "#/components/parameters/Stage"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/TransactRequest"}
            example:
              conditions: [{entity: slot/a8, attribute: holder, equals: null}]
              writes:
                - {entity: {from: {entity: container/a3, attribute: slot}}, set: {holder: null}}
                - {entity: slot/a8, set: {holder: container/a3}}
                - {entity: container/a3, set: {slot: slot/a8}, add: {moves: 1}}
      responses:
        "200":
          description: All of its writes took effect, at one position.
          headers: {meridian-level: {$ref: "#/components/headers/Level"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Committed"}}}
        "409":
          description: A final verdict, with no effect. To try again, use a new id.
          headers: {meridian-level: {$ref: "#/components/headers/Level"}}
          content:
            application/json:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Rejected"
                  - $ref: "#/components/schemas/Declined"
                  - $ref: "#/components/schemas/Expired"
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "410": {$ref: "#/components/responses/TooOld"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}

  /v1/read:
    post:
      operationId: read
      summary: Read entities at one position
      parameters: [{$ref: "#/components/parameters/Draw"}, {$ref: "#/components/parameters/Stage"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ReadRequest"}
            example: {entities: [shipment/1, slot/a8], latest: true}
      responses:
        "200":
          description: A snapshot.
          headers: {meridian-level: {$ref: "#/components/headers/Level"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Snapshot"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "410": {$ref: "#/components/responses/TooOld"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}

  /v1/search:
    post:
      operationId: search
      summary: Find entities by values, ranges and words; sort them, and count them
      parameters: [{$ref: "#/components/parameters/Draw"}, {$ref: "#/components/parameters/Stage"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SearchRequest"}
            example: {where: {status: loaded}, limit: 2}
      responses:
        "200":
          description: One page of keys.
          headers: {meridian-level: {$ref: "#/components/headers/Level"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Hits"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "410": {$ref: "#/components/responses/TooOld"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}

  /v1/scan:
    post:
      operationId: scan
      summary: List the entities whose keys start with a prefix
      parameters: [{$ref: "#/components/parameters/Draw"}, {$ref: "#/components/parameters/Stage"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ScanRequest"}
            example: {prefix: shipment/, limit: 2}
      responses:
        "200":
          description: One page of entities, in key order.
          headers: {meridian-level: {$ref: "#/components/headers/Level"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/SnapshotPage"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "410": {$ref: "#/components/responses/TooOld"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}

  /v1/history:
    post:
      operationId: history
      summary: List the writes to one entity, oldest first
      parameters: [{$ref: "#/components/parameters/Draw"}, {$ref: "#/components/parameters/Stage"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/HistoryRequest"}
            example: {entity: shipment/1}
      responses:
        "200":
          description: One page of changes.
          headers: {meridian-level: {$ref: "#/components/headers/Level"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/History"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "410": {$ref: "#/components/responses/TooOld"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}

  /v1/watch:
    get:
      operationId: watch
      summary: Follow the writes as they commit
      parameters:
        - {name: after, in: query, schema: {$ref: "#/components/schemas/Position"}, description: "Resume after this position, in any region. The default is the present."}
        - {name: Last-Event-ID, in: header, schema: {$ref: "#/components/schemas/Position"}, description: Overrides `after` and `snapshot`.}
        - {name: snapshot, in: query, schema: {type: boolean}, description: First send the matching entities at one position. Not with `after`.}
        - {name: page, in: query, schema: {type: string}, description: "With `snapshot`, go on from this `next_page`. Send that event's bookmark too."}
        - {name: entity, in: query, schema: {$ref: "#/components/schemas/Key"}}
        - {name: prefix, in: query, schema: {type: string, maxLength: 512}}
        - {name: share, in: query, schema: {type: string, pattern: "^[0-9]+/[0-9]+$"}, description: "One of N equal shares of the entities, from `0/N`."}
        - {name: marks, in: query, schema: {type: boolean}, description: "The follower knows that a write with an `as_of` may have lost. A watch with neither this nor `values` ends with `invalid` at the first."}
        - {name: values, in: query, schema: {type: boolean}, description: Each write comes with the state in which it leaves its entity.}
        - {name: bookmark, in: query, schema: {$ref: "#/components/schemas/Bookmark"}}
        - {name: timeout_ms, in: query, schema: {type: integer, minimum: 0}, description: How long refusals are waited out before the stream ends.}
      responses:
        "200":
          description: |
            Server-sent events. `x-events` gives the schema of each kind's `data`; an entry has no
            name, which a browser calls `message`. An event's id is the position to resume after. A
            snapshot has one only on its last page: if the stream breaks before that, resume by `page`.
            A watch never skips. If it cannot go on, it sends an `error` and ends. With the header
            `Accept: text/event-stream`, even a refusal at the start comes in that way.
          content:
            text/event-stream:
              schema: {type: string}
              x-events:
                message: {$ref: "#/components/schemas/Entry"}
                progress: {$ref: "#/components/schemas/Reached"}
                snapshot: {$ref: "#/components/schemas/SnapshotPage"}
                error: {$ref: "#/components/schemas/Error"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "410": {$ref: "#/components/responses/TooOld"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}

  /v1/verify:
    post:
      operationId: verify
      summary: Compare the digests of every copy of every store at one position
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/VerifyRequest"}
            example: {timeout_ms: 120000}
      responses:
        "200":
          description: The digests, whether or not they agree; or how far they have come.
          content:
            application/json:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Verification"
                  - $ref: "#/components/schemas/Verifying"
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "410": {$ref: "#/components/responses/TooOld"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}

  /v1/import:
    post:
      operationId: import
      summary: Make generated data the starting state of an empty cluster
      description: The recipe is its id, so sending the same one again gets the first answer.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ImportRequest"}
            example: {recipe: "freight:seed=1,shipments=1000,containers=50,attributes=12,value_bytes=8-40"}
      responses:
        "200":
          description: It is in the log. Stores answer once they have built their shards.
          content: {application/json: {schema: {$ref: "#/components/schemas/Reached"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}

  /v1/stamp:
    post:
      operationId: stamp
      summary: Give only a stamp, for a client that has no recent one
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/StampRequest"}
            example: {}
      responses:
        "200":
          description: Any token may ask.
          content: {application/json: {schema: {$ref: "#/components/schemas/Stamped"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}

  /v1/gateways:
    get:
      operationId: gateways
      summary: List the gateways of each region
      responses:
        "200":
          description: Any token may ask. A gateway is listed whether or not it is up.
          content: {application/json: {schema: {$ref: "#/components/schemas/Gateways"}}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      bearerFormat: JWT
      description: |
        From `meridian token`. A secured cluster wants one with every call, over TLS; a plain one wants
        none. It may read and write only the keys that start with its prefixes. A transaction must be
        able to read all that it tests, copies, adds to or follows; a search leaves out the other keys;
        a watch must name an entity or a prefix inside them. `verify` and `import` are for administrators.
        Request ids belong to the token's holder.

  parameters:
    Draw:
      name: meridian-draw
      in: header
      description: |
        The random number by which the caller found that `meridian-level` does not shed this send.
        The gateway judges the same number, and draws its own only if there is none.
      schema: {type: integer, minimum: 0, maximum: 999}
    Stage:
      name: meridian-transaction
      in: header
      description: Marks a call as part of a transaction. A `first` one is shed after any get, and a `later` one never.
      schema: {type: string, enum: [first, later]}

  headers:
    Level:
      description: |
        Only while the gateway is busy. The thousandths that it sheds of this token's plain writes,
        of its gets, and of its transactions' first calls. Later releases may add numbers.
      schema: {type: string, pattern: "^[0-9]+(,[0-9]+){2,}$"}
      example: "400,0,0"

  responses:
    Invalid:
      description: "`invalid`: fix the request. It had no effect."
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    TooOld:
      description: "`too_old`: the position or the id is no longer kept."
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Refused:
      description: "`refused`: this send had no effect. That says nothing of an earlier send."
      headers:
        Retry-After: {required: true, description: In seconds., schema: {type: integer, minimum: 1}}
        meridian-level: {$ref: "#/components/headers/Level"}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Unknown:
      description: "`unknown`: it may yet take effect. Send it again with the same id to find out."
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Unauthenticated:
      description: "`unauthenticated`: the token is missing, forged, expired or revoked."
      headers:
        WWW-Authenticate: {required: true, schema: {const: Bearer}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Forbidden:
      description: "`forbidden`: the token does not allow this; or another site's page called a plain node."
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}

  schemas:
    Key: {type: string, minLength: 1, maxLength: 512, examples: [container/MSKU1234567]}
    Name: {type: string, minLength: 1, maxLength: 128, examples: [status]}
    Position:
      type: integer
      format: int64
      minimum: 0
      description: |
        A place in the global log, under 2^53. Positions rise, but may skip. One that was skipped or
        lost is `invalid`. The one just before an entry's never is.
    Bookmark:
      type: string
      description: |
        Opaque. Send it with later requests, to read your own writes and never go back. A request may
        have several, joined by commas, and the answer's one bookmark covers them all. If calls overlap,
        the last answer may not be the newest. So keep a set: send all of it, and when an answer comes,
        remove those that its request had and add the answer's.
    Time:
      type: [string, "null"]
      format: date-time
      description: When an entry was merged, in UTC. No later position has an earlier time. `null` for an import, and for what a release that kept no times merged.
    Mark:
      type: integer
      format: int64
      minimum: 1
      maximum: 9007199254740991
      description: The version or the time of an event. A write with an `as_of` changes only the attributes whose marks are no greater. One with none always wins, and clears the marks.
    MarkTime:
      type: string
      format: date-time
      description: In place of a number. The mark is its microseconds since 1970. It is invalid if it is over ten minutes ahead.
    Stamp:
      type: string
      description: Opaque. Put that of a recent answer in each new id, and keep it in every resend.
    Value:
      description: At most 1 MiB. A number is a 64-bit integer, unless it has a point or an exponent.
      oneOf:
        - type: [string, number, boolean]
        - type: object
          required: [base64]
          additionalProperties: false
          properties: {base64: {type: string, contentEncoding: base64}}
    MaybeValue:
      description: "`null` is absent."
      oneOf: [{$ref: "#/components/schemas/Value"}, {type: "null"}]
    Changes:
      type: object
      description: New values by attribute. `null` removes one.
      maxProperties: 1024
      propertyNames: {$ref: "#/components/schemas/Name"}
      additionalProperties: {$ref: "#/components/schemas/MaybeValue"}
    Field:
      type: object
      required: [entity, attribute]
      additionalProperties: false
      properties:
        entity: {$ref: "#/components/schemas/Key"}
        attribute: {$ref: "#/components/schemas/Name"}
    Selection:
      type: array
      description: If left out, the whole entity, including the attributes that it lacks.
      minItems: 1
      maxItems: 1024
      items: {$ref: "#/components/schemas/Name"}
    Id:
      type: object
      description: With it, a request takes effect at most once, however often and however late it is sent. A different request under the same id is `invalid`, or runs as new where the first cannot be seen.
      required: [client, sequence]
      additionalProperties: false
      properties:
        client: {type: string, minLength: 1, maxLength: 128}
        sequence: {type: integer, format: int64, minimum: 0}
        settled_below: {type: integer, format: int64, minimum: 0, description: No sequence below this will be resent.}
        stamp: {$ref: "#/components/schemas/Stamp"}

    Request:
      type: object
      properties:
        bookmark: {$ref: "#/components/schemas/Bookmark"}
        timeout_ms: {type: integer, minimum: 1, description: The default is 5000. More than 120000 counts as that.}
    Query:
      type: object
      description: The snapshot is a recent one, unless one of these three is given.
      allOf: [{$ref: "#/components/schemas/Request"}]
      properties:
        at: {$ref: "#/components/schemas/Position"}
        at_time:
          type: string
          format: date-time
          description: Exactly the last position merged at or before this time. One that the log has yet to pass waits, or is `refused`. One before the first entry that has a time is `too_old`.
        at_least: {$ref: "#/components/schemas/Position"}
        latest: {type: boolean, description: Include everything globally acked anywhere before the call.}
    PagedQuery:
      type: object
      allOf: [{$ref: "#/components/schemas/Query"}]
      properties:
        limit: {type: integer, minimum: 0, maximum: 10000, description: The default is 100. Only a search with `count` may give 0.}
        page: {type: string, description: The last answer's `next_page`. All pages are from one position. It is `invalid` with another question or another snapshot.}

    WriteRequest:
      type: object
      allOf: [{$ref: "#/components/schemas/Request"}]
      required: [entity, set]
      unevaluatedProperties: false
      properties:
        entity: {$ref: "#/components/schemas/Key"}
        set: {$ref: "#/components/schemas/Changes", minProperties: 1}
        as_of: {$ref: "#/components/schemas/Mark"}
        as_of_time: {$ref: "#/components/schemas/MarkTime"}
        remove: {const: false, description: Only a transaction can remove a whole entity.}
        ack: {$ref: "#/components/schemas/Ack"}
        id: {$ref: "#/components/schemas/Id"}
    WritesRequest:
      type: object
      allOf: [{$ref: "#/components/schemas/Request"}]
      required: [writes]
      unevaluatedProperties: false
      properties:
        writes: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/PlainWrite"}}
        ack: {$ref: "#/components/schemas/Ack"}
        id: {type: "null", description: The call has none. Each write has its own.}
    PlainWrite:
      type: object
      required: [entity, set]
      additionalProperties: false
      properties:
        entity: {$ref: "#/components/schemas/Key"}
        set: {$ref: "#/components/schemas/Changes", minProperties: 1}
        as_of: {$ref: "#/components/schemas/Mark"}
        as_of_time: {$ref: "#/components/schemas/MarkTime"}
        id: {$ref: "#/components/schemas/Id"}
    Ack:
      enum: [global, regional]
      description: The default is `global`. A regional ack works in a cut-off region, but is lost if that is destroyed before it rejoins.
    TransactRequest:
      type: object
      allOf: [{$ref: "#/components/schemas/Request"}]
      unevaluatedProperties: false
      properties:
        reads: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Read"}}
        searches: {type: array, maxItems: 16, items: {$ref: "#/components/schemas/SearchRead"}}
        conditions: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Condition"}}
        writes: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Update"}}
        id: {$ref: "#/components/schemas/Id"}
    Read:
      type: object
      required: [entity, position]
      additionalProperties: false
      properties:
        entity: {$ref: "#/components/schemas/Key"}
        attributes: {$ref: "#/components/schemas/Selection"}
        position: {$ref: "#/components/schemas/Position"}
    SearchRead:
      type: object
      description: The whole result of a search that was made with `for_transaction`. The transaction is rejected if an entity has since entered or left it.
      required: [attribute, equals, position, hits]
      additionalProperties: false
      properties:
        attribute: {$ref: "#/components/schemas/Name", description: It must be `transactional`.}
        equals: {$ref: "#/components/schemas/Value"}
        position: {$ref: "#/components/schemas/Position"}
        hits: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Key"}, description: "Of all pages, in any order. A transaction's searches may have 1,000 in all."}
    Condition:
      oneOf:
        - type: object
          description: An attribute, and exactly one test of it.
          required: [entity, attribute]
          minProperties: 3
          maxProperties: 3
          additionalProperties: false
          properties:
            entity: {$ref: "#/components/schemas/Key"}
            attribute: {$ref: "#/components/schemas/Name"}
            equals: {$ref: "#/components/schemas/MaybeValue"}
            not_equals: {$ref: "#/components/schemas/MaybeValue"}
            present: {type: boolean}
            less_than: {type: number}
            at_most: {type: number}
            greater_than: {type: number}
            at_least: {type: number}
            pending: {$ref: "#/components/schemas/MaybeValue", description: "It has this very value, of the same type and sign. This stands in for the read of a pending value."}
        - type: object
          description: A group. They may nest 8 deep.
          minProperties: 1
          maxProperties: 1
          additionalProperties: false
          properties:
            all: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Condition"}}
            any: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Condition"}}
        - type: object
          description: A group that is tested on the state that so many of the transaction's writes leave. It cannot be inside another.
          required: [all, after_writes]
          additionalProperties: false
          properties:
            all: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Condition"}}
            after_writes: {type: integer, minimum: 0, maximum: 1000}
    Update:
      type: object
      required: [entity]
      additionalProperties: false
      properties:
        entity:
          oneOf:
            - $ref: "#/components/schemas/Key"
            - type: object
              description: The key is this attribute's value. The write is skipped if there is none.
              required: [from]
              additionalProperties: false
              properties: {from: {$ref: "#/components/schemas/Field"}}
        remove: {type: boolean, description: First remove the whole entity.}
        erase: {type: boolean, description: "First remove the whole entity, and hide its history so far. It needs a key and the right to erase, and cannot have a `set_as_of`."}
        erased_at: {type: string, format: date-time, description: "With `erase`, for an administrator's repeat of an erasure that a restore has undone: that erasure's time, which the list of erasures then keeps."}
        set: {$ref: "#/components/schemas/Changes"}
        add: {type: object, additionalProperties: {type: number}}
        copy: {type: object, additionalProperties: {$ref: "#/components/schemas/Field"}}
        set_as_of: {$ref: "#/components/schemas/Mark", description: "A transaction always wins, and leaves this mark on all that it writes in the entity."}
        set_as_of_time: {$ref: "#/components/schemas/MarkTime"}
    ReadRequest:
      type: object
      allOf: [{$ref: "#/components/schemas/Query"}]
      required: [entities]
      unevaluatedProperties: false
      properties:
        entities: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Key"}}
        attributes: {$ref: "#/components/schemas/Selection"}
        pipelined: {type: boolean, description: "For a transaction that is likely to write what it reads. On a hot attribute the answer waits for its turn, and may have `pending` values."}
        may_rehearse: {type: boolean, description: "Only with `pipelined`. On a hot attribute the answer may come at once, with `rehearse`."}
        announced:
          type: array
          maxItems: 1000
          description: Only with `pipelined`, and after a rehearsal. What the transaction is to leave in the attributes that it both reads and sets. Other callers may be shown these as pending.
          items: {$ref: "#/components/schemas/Found"}
    SearchRequest:
      type: object
      description: It needs from 1 to 32 conditions and words; or only a `sort`, and then it finds the entities that have that attribute.
      allOf: [{$ref: "#/components/schemas/PagedQuery"}]
      unevaluatedProperties: false
      properties:
        where: {type: object, description: "Exact values of `indexed` attributes, or filters. Numbers are equal as in a condition: 20 is 20.0.", additionalProperties: {oneOf: [{$ref: "#/components/schemas/Value"}, {$ref: "#/components/schemas/Filter"}]}}
        text: {type: string, description: "Words that must each occur in some `text` attribute. Case, accents and Unicode's forms do not matter. Text that is not empty must have a word."}
        sort: {$ref: "#/components/schemas/Sort"}
        attributes: {type: array, maxItems: 1024, items: {$ref: "#/components/schemas/Name"}, description: "To be read from each hit, into `values`. A page then has at most 1,000 hits."}
        count: {type: boolean, description: Count the hits of all pages.}
        for_transaction: {type: boolean, description: "Refuse the search, with the reason, unless its hits can be one of a transaction's `searches`."}
    Filter:
      type: object
      description: "`any_of` needs an `indexed` attribute, and the others an `ordered` one. Only a value of a bound's own kind can meet it."
      minProperties: 1
      additionalProperties: false
      properties:
        any_of: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Value"}}
        less_than: {type: [number, string]}
        at_most: {type: [number, string]}
        greater_than: {type: [number, string]}
        at_least: {type: [number, string]}
    Sort:
      type: object
      description: By an `ordered` attribute. Numbers come first, by value; then strings, by their bytes; then booleans, and bytes. In either direction, hits that lack it come last, and ties go by ascending key.
      required: [attribute]
      additionalProperties: false
      properties:
        attribute: {$ref: "#/components/schemas/Name"}
        descending: {type: boolean}
    ScanRequest:
      type: object
      allOf: [{$ref: "#/components/schemas/PagedQuery"}]
      unevaluatedProperties: false
      properties:
        prefix: {type: string, maxLength: 512, description: "Without it, every entity."}
        marks: {type: boolean, description: "Also list the removed attributes that have marks, with a `value` of `null`."}
    HistoryRequest:
      type: object
      allOf: [{$ref: "#/components/schemas/PagedQuery"}]
      required: [entity]
      unevaluatedProperties: false
      properties:
        entity: {$ref: "#/components/schemas/Key"}
    VerifyRequest:
      type: object
      allOf: [{$ref: "#/components/schemas/Request"}]
      unevaluatedProperties: false
      properties:
        resume: {type: string, description: "From an unfinished answer, within two minutes."}
    StampRequest:
      type: object
      allOf: [{$ref: "#/components/schemas/Request"}]
      unevaluatedProperties: false
    ImportRequest:
      type: object
      allOf: [{$ref: "#/components/schemas/Request"}]
      required: [recipe]
      unevaluatedProperties: false
      properties:
        recipe: {type: string}

    Written:
      type: object
      required: [position, bookmark]
      properties:
        position: {type: [integer, "null"], format: int64, description: "`null` for a regional ack."}
        bookmark: {$ref: "#/components/schemas/Bookmark"}
        stamp: {$ref: "#/components/schemas/Stamp"}
    WriteResults:
      type: object
      required: [results, bookmark]
      properties:
        results:
          type: array
          description: In the order asked.
          items:
            oneOf:
              - type: object
                required: [position]
                properties:
                  position: {type: [integer, "null"], format: int64, description: "`null` for a regional ack."}
              - $ref: "#/components/schemas/Error"
        bookmark: {$ref: "#/components/schemas/Bookmark"}
        stamp: {$ref: "#/components/schemas/Stamp"}
    Gateways:
      type: object
      required: [regions]
      properties:
        regions:
          description: In the cluster's order, so a region's index is its `meridian-region`.
          type: array
          items:
            type: object
            required: [name, gateways]
            properties:
              name: {type: string}
              gateways:
                type: array
                items:
                  type: object
                  required: [url, express]
                  properties:
                    url: {type: string, description: Its address in the configuration., examples: ["https://e1:7400"]}
                    express: {type: boolean, description: It is reserved for clients that run transactions. It still takes any call.}
              leaving:
                description: The URLs of gateways that are about to stop, if there are any.
                type: array
                items: {type: string}
    Stamped:
      type: object
      required: [stamp, bookmark]
      properties:
        stamp: {$ref: "#/components/schemas/Stamp"}
        bookmark: {$ref: "#/components/schemas/Bookmark"}
    Reached:
      type: object
      required: [position, bookmark]
      properties:
        position: {$ref: "#/components/schemas/Position"}
        bookmark: {$ref: "#/components/schemas/Bookmark"}
        stamp: {$ref: "#/components/schemas/Stamp"}
    Committed:
      type: object
      required: [outcome, position, bookmark]
      properties:
        outcome: {const: committed}
        position: {$ref: "#/components/schemas/Position"}
        bookmark: {$ref: "#/components/schemas/Bookmark"}
        stamp: {$ref: "#/components/schemas/Stamp"}
    Rejected:
      type: object
      description: Something that it read was written since.
      required: [outcome, position, conflicts, bookmark]
      properties:
        outcome: {const: rejected}
        position: {$ref: "#/components/schemas/Position"}
        bookmark: {$ref: "#/components/schemas/Bookmark"}
        stamp: {$ref: "#/components/schemas/Stamp"}
        read_again: {const: true, description: "It was held until the caller's turn on a hot field, and others have committed since: read afresh."}
        truncated: {const: true, description: "The list stopped once its keys and names had passed 4 KiB, or the whole had passed 2 MiB."}
        values_omitted: {const: true, description: "This answers a resend, and the values were too large to remember; or a write with an `as_of` overtook it. No conflict has a `value`."}
        conflicts:
          type: array
          minItems: 1
          description: Every overtaken attribute with its `value`, unless `truncated` or `values_omitted`.
          items:
            type: object
            required: [entity, attribute, overtaken_at]
            properties:
              entity: {$ref: "#/components/schemas/Key"}
              attribute: {type: [string, "null"], description: "`null` if the whole entity was removed."}
              overtaken_at: {$ref: "#/components/schemas/Position"}
              value: {$ref: "#/components/schemas/MaybeValue"}
    Declined:
      type: object
      description: A condition was false, or a write did not fit what it met.
      required: [outcome, position, reason, condition, found, bookmark]
      properties:
        outcome: {const: declined}
        position: {$ref: "#/components/schemas/Position"}
        bookmark: {$ref: "#/components/schemas/Bookmark"}
        stamp: {$ref: "#/components/schemas/Stamp"}
        reason: {enum: [condition, wrong_type, overflow]}
        condition: {type: [integer, "null"], description: "The first that was false, from 0."}
        values_omitted: {const: true, description: "This answers a resend, and `found` was too large to remember. It has no `value`s, and may lack some fields."}
        found:
          type: array
          items: {$ref: "#/components/schemas/Found"}
    Found:
      type: object
      required: [entity, attribute]
      properties:
        entity: {$ref: "#/components/schemas/Key"}
        attribute: {$ref: "#/components/schemas/Name"}
        value: {$ref: "#/components/schemas/MaybeValue"}
    Expired:
      type: object
      description: It reached the log too late to be certified. That is not a conflict.
      required: [outcome, position, bookmark]
      properties:
        outcome: {const: expired}
        position: {$ref: "#/components/schemas/Position"}
        bookmark: {$ref: "#/components/schemas/Bookmark"}
        stamp: {$ref: "#/components/schemas/Stamp"}
    Entities:
      type: object
      description: By key, and then by attribute. An absent entity is `{}`.
      additionalProperties: {$ref: "#/components/schemas/Attributes"}
    Attributes:
      type: object
      additionalProperties:
        type: object
        required: [value, version]
        properties:
          value: {$ref: "#/components/schemas/MaybeValue", description: "Only a scan or a snapshot with `marks` has a `null`."}
          version: {$ref: "#/components/schemas/Position", description: "Of its last write, even one that lost; 0 if it was imported, which a read finds at 1."}
          as_of: {$ref: "#/components/schemas/Mark"}
    Redacted: {const: true, description: "The position is from before a purge, so entities that have been erased since may be missing."}
    Snapshot:
      type: object
      required: [position, entities, bookmark]
      properties:
        redacted: {$ref: "#/components/schemas/Redacted"}
        position: {$ref: "#/components/schemas/Position"}
        entities: {$ref: "#/components/schemas/Entities"}
        bookmark: {$ref: "#/components/schemas/Bookmark"}
        stamp: {$ref: "#/components/schemas/Stamp"}
        pending:
          type: array
          description: Only if it was pipelined. What transactions that may yet fail are to leave in one of the entities.
          items: {$ref: "#/components/schemas/Found"}
        rehearse: {type: boolean, description: "Only if it had `may_rehearse`. Work out the transaction from this snapshot, but do not send it. Read again, with `announced`."}
    SnapshotPage:
      type: object
      required: [position, entities, more, partial, bookmark]
      properties:
        redacted: {$ref: "#/components/schemas/Redacted"}
        position: {$ref: "#/components/schemas/Position"}
        entities: {$ref: "#/components/schemas/Entities"}
        more: {type: boolean}
        partial:
          type: boolean
          description: The last entity is larger than a page, and the next page has more of its attributes.
        next_page: {type: [string, "null"], description: A watch needs it only if its stream breaks.}
        bookmark: {$ref: "#/components/schemas/Bookmark"}
        stamp: {$ref: "#/components/schemas/Stamp"}
    Hits:
      type: object
      required: [position, entities, next_page, bookmark]
      properties:
        position: {$ref: "#/components/schemas/Position"}
        entities: {type: array, items: {$ref: "#/components/schemas/Key"}}
        values: {$ref: "#/components/schemas/Entities", description: Only if the request named `attributes`.}
        count: {type: integer, format: int64, minimum: 0, description: Only if the request asked for it.}
        next_page: {type: [string, "null"]}
        bookmark: {$ref: "#/components/schemas/Bookmark"}
        stamp: {$ref: "#/components/schemas/Stamp"}
    History:
      type: object
      required: [position, changes, next_page, bookmark]
      properties:
        redacted: {$ref: "#/components/schemas/Redacted"}
        position: {$ref: "#/components/schemas/Position"}
        changes:
          type: array
          items:
            type: object
            required: [position, time, origin, set]
            properties:
              position: {$ref: "#/components/schemas/Position", description: A read at it shows this change. An import is at 1.}
              time: {$ref: "#/components/schemas/Time"}
              origin: {type: [string, "null"], description: "The region that took it; `null` if `time` is."}
              forgotten: {const: true, description: "This is no change. Any changes through its position are past the retention."}
              remove: {const: true, description: The entity was removed first.}
              erased: {const: true, description: "That removal was an erasure. A history begins with the last."}
              set: {$ref: "#/components/schemas/Changes"}
              as_of: {$ref: "#/components/schemas/Mark"}
              set_as_of: {$ref: "#/components/schemas/Mark"}
        next_page: {type: [string, "null"]}
        bookmark: {$ref: "#/components/schemas/Bookmark"}
        stamp: {$ref: "#/components/schemas/Stamp"}
    Entry:
      type: object
      description: A committed write or transaction, with all of its writes that match.
      required: [position, time, origin, id, writes, bookmark]
      properties:
        position: {$ref: "#/components/schemas/Position"}
        time: {$ref: "#/components/schemas/Time"}
        origin: {type: string, description: The region that took it.}
        id: {oneOf: [{$ref: "#/components/schemas/Id"}, {type: "null"}]}
        writes:
          type: array
          minItems: 1
          items:
            type: object
            required: [entity, set]
            properties:
              entity: {$ref: "#/components/schemas/Key"}
              remove: {const: true, description: The entity was removed first.}
              erased: {const: true, description: "That removal was an erasure. A history begins with the last."}
              set: {$ref: "#/components/schemas/Changes"}
              as_of: {$ref: "#/components/schemas/Mark"}
              set_as_of: {$ref: "#/components/schemas/Mark"}
              values: {$ref: "#/components/schemas/Attributes", description: "With `values`, the whole entity just after this entry."}
        bookmark: {$ref: "#/components/schemas/Bookmark"}
    Digest: {type: [string, "null"], pattern: "^[0-9a-f]{16}$", description: "`null` if this kind of store has none."}
    Verifying:
      type: object
      required: [position, unfinished, bookmark]
      properties:
        position: {$ref: "#/components/schemas/Position"}
        unfinished:
          type: object
          required: [percent, resume]
          properties:
            percent: {type: integer, minimum: 0, maximum: 100}
            resume: {type: string}
        bookmark: {$ref: "#/components/schemas/Bookmark"}
        stamp: {$ref: "#/components/schemas/Stamp"}
    Verification:
      type: object
      required: [position, agree, differing, copies, bookmark]
      properties:
        position: {$ref: "#/components/schemas/Position"}
        agree: {type: boolean}
        differing: {type: array, items: {enum: [state, terms, changes, tombstones, order, unpurged]}}
        copies:
          type: array
          items:
            type: object
            required: [region, store, copy, state, terms, changes, tombstones, order]
            properties:
              region: {type: string}
              store: {enum: [kv, index, archive, stream]}
              copy: {type: integer}
              state: {$ref: "#/components/schemas/Digest"}
              terms: {$ref: "#/components/schemas/Digest"}
              changes: {$ref: "#/components/schemas/Digest"}
              tombstones: {$ref: "#/components/schemas/Digest"}
              order: {$ref: "#/components/schemas/Digest"}
              unpurged: {type: integer, description: "From an archive that has been purged: the writes that still have erased values. It must be 0."}
        bookmark: {$ref: "#/components/schemas/Bookmark"}
        stamp: {$ref: "#/components/schemas/Stamp"}
    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code: {enum: [invalid, unauthenticated, forbidden, too_old, refused, unknown]}
            message: {type: string}
            retry_after_ms: {type: integer, minimum: 0}
            in_every_send:
              type: boolean
              description: With `invalid`. The request itself is at fault, so no send of it has taken effect, or will. With `forbidden`, no send with this token has.
            as_a_whole:
              type: boolean
              description: With `invalid`, for a whole call of many writes. No call with all of them takes effect. One with only some of them may have.
            region_wide:
              type: boolean
              description: With status 503 or 504. The cause is the whole region, and not this gateway. Keep the connection, and wait or go to another region.
            look_after:
              $ref: "#/components/schemas/Position"
              description: With `too_old` for an id that has a stamp. If its request ever took effect, the stream has the id after this position.
            kept:
              type: object
              description: With `too_old`, the positions that are kept.
              required: [oldest, newest]
              properties:
                oldest: {$ref: "#/components/schemas/Position"}
                newest: {$ref: "#/components/schemas/Position"}
