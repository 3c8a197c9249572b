package meridian.drivers;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import meridian.client.Ack;
import meridian.client.At;
import meridian.client.Change;
import meridian.client.Condition;
import meridian.client.ContendedException;
import meridian.client.Cursor;
import meridian.client.DeclinedException;
import meridian.client.Entity;
import meridian.client.Event;
import meridian.client.Field;
import meridian.client.Filter;
import meridian.client.ForbiddenException;
import meridian.client.InvalidRequestException;
import meridian.client.Meridian;
import meridian.client.MeridianBuilder;
import meridian.client.MeridianException;
import meridian.client.Query;
import meridian.client.RefusedException;
import meridian.client.Request;
import meridian.client.RequestId;
import meridian.client.TooOldException;
import meridian.client.TransactOption;
import meridian.client.Transacted;
import meridian.client.Transaction;
import meridian.client.TransactionFunction;
import meridian.client.UnauthenticatedException;
import meridian.client.UnknownOutcomeException;
import meridian.client.Update;
import meridian.client.Value;
import meridian.client.Watch;
import meridian.client.Write;
import meridian.client.WriteResult;

/**
 * Runs the orders of the scenarios that every client shares: see testing/interop/drivers/README.md.
 */
public final class ScenarioDriver {
  /** A step found a value that it did not expect. */
  private static final class Aborted extends Exception {
    private static final long serialVersionUID = 1;
  }

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Map<Class<?>, String> CODES =
      Map.of(
          Aborted.class,
          "aborted",
          ContendedException.class,
          "contended",
          DeclinedException.class,
          "declined",
          ForbiddenException.class,
          "forbidden",
          InvalidRequestException.class,
          "invalid",
          RefusedException.class,
          "refused",
          TooOldException.class,
          "too_old",
          UnauthenticatedException.class,
          "unauthenticated",
          UnknownOutcomeException.class,
          "unknown");

  private final Meridian client;
  private Request<?> unsettled;

  private ScenarioDriver(Meridian client) {
    this.client = client;
  }

  public static void main(String[] regions) throws IOException {
    MeridianBuilder builder = Meridian.builder(regions[0].split(","));
    Arrays.stream(regions).skip(1).forEach(region -> builder.otherRegion(region.split(",")));
    if (System.getenv("MERIDIAN_TOKEN") != null) {
      builder.trust(Path.of(System.getenv("MERIDIAN_CA"))).token(System.getenv("MERIDIAN_TOKEN"));
    }
    var out = new PrintStream(System.out, true, StandardCharsets.UTF_8);
    try (Meridian client = builder.build();
        var orders = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))) {
      var driver = new ScenarioDriver(client);
      for (String line; (line = orders.readLine()) != null; ) {
        out.println(JSON.writeValueAsString(driver.answer(JSON.readTree(line))));
      }
    }
  }

  private Map<String, Object> answer(JsonNode order) {
    var answer = new HashMap<String, Object>();
    long began = System.nanoTime();
    try {
      answer.put(
          "ok",
          toJson(run(order, Duration.ofNanos((long) (order.get("timeout").asDouble() * 1e9)))));
    } catch (Aborted | MeridianException e) {
      if (e instanceof UnknownOutcomeException unknown) {
        unsettled = unknown.request();
      }
      answer.put("error", CODES.get(e.getClass()));
      answer.put("message", e.toString());
    }
    answer.put("seconds", (System.nanoTime() - began) / 1e9);
    return answer;
  }

  private Object run(JsonNode order, Duration timeout) throws Aborted {
    Meridian db = client.withTimeout(timeout);
    String key = order.path("entity").asText();
    String attribute = order.path("attribute").asText();
    String prefix = order.path("prefix").asText();
    int limit = order.path("limit").asInt();
    RequestId id = order.hasNonNull("id") ? RequestId.parse(order.get("id").asText()) : null;
    return switch (order.get("do").asText()) {
      case "new_id" ->
          db.newId(order.get("name").asText(), order.get("sequence").asLong()).toString();
      case "write" ->
          id == null ? db.write(update(order)) : send(db.prepareWrite(update(order), id));
      case "write_many" -> {
        List<Update> updates = each(order.get("writes"), ScenarioDriver::update);
        Ack ack = order.path("regional").asBoolean() ? Ack.REGIONAL : Ack.GLOBAL;
        yield id == null ? db.writeMany(updates, ack) : send(db.prepareWriteMany(updates, ack, id));
      }
      case "token" -> {
        db.setToken(order.get("token").asText());
        yield null;
      }
      case "forget" -> {
        db.forgetBookmark();
        yield null;
      }
      case "get_at_once" ->
          each(
                  order.get("entities"),
                  it ->
                      CompletableFuture.runAsync(
                          () -> db.get(it.asText()), task -> new Thread(task).start()))
              .stream()
              .map(CompletableFuture::join)
              .toList()
              .size();
      case "add" -> {
        List<Update> add = List.of(Update.of(key).add(attribute, 1));
        yield id == null ? db.writeIf(List.of(), add) : send(db.prepareWriteIf(List.of(), add, id));
      }
      case "transact" -> transact(db, order);
      case "settle" -> unsettled.send(timeout);
      case "find_in_stream" -> unsettled.findInStream(timeout);
      case "get" -> db.get(key).get(attribute).orElse(null);
      case "read" ->
          values(
              db
                  .read(At.recent(), each(order.get("entities"), JsonNode::asText))
                  .entities()
                  .values()
                  .stream());
      case "scan" -> values(db.scan(prefix).pageSize(limit).stream());
      case "search" -> db.search(query(order.get("where"))).pageSize(limit).stream().count();
      case "history" -> db.history(key).pageSize(limit).stream().count();
      case "bookmark" -> db.bookmark();
      case "join" -> {
        db.joinBookmark(order.get("bookmark").asText());
        yield null;
      }
      case "marks" ->
          List.of(
              cells(db.get(key)),
              cells(db.scanWithMarks(key).stream().findFirst().orElseThrow()),
              db.history(key).stream()
                  .map(change -> ((Change.Written) change).write())
                  .map(write -> List.of(write.asOf(), write.setAsOf()))
                  .toList());
      case "erase" ->
          List.of(
              db.erase(key),
              db.history(key).stream()
                  .map(change -> (Change.Written) change)
                  .map(it -> List.of(it.position(), it.write().removed(), it.write().erased()))
                  .toList());
      case "follow" -> follow(db, key, order);
      case "snapshot" -> snapshot(db, prefix, order.path("forget").asBoolean());
      case "watch" -> watch(db, prefix, order.get("after").asLong(), order.get("through").asLong());
      default -> throw new IllegalArgumentException(order.toString());
    };
  }

  private Object send(Request<?> request) {
    unsettled = request;
    return request.send();
  }

  private static Map<String, Object> cells(Entity entity) {
    var values = new HashMap<String, Object>();
    entity.attributes().forEach((name, value) -> values.put(name, toJson(value)));
    return Map.of("values", values, "marks", entity.marks());
  }

  private static List<Object> follow(Meridian db, String key, JsonNode order) {
    Filter filter = Filter.key(key);
    filter = order.path("marks").asBoolean() ? filter.withMarks() : filter;
    filter = order.path("values").asBoolean() ? filter.withValues() : filter;
    var states = new ArrayList<Object>();
    try (Watch watch = db.watch(filter, Cursor.snapshot())) {
      Iterator<Event> events = watch.iterator();
      Entity state = ((Event.SnapshotPage) events.next()).entities().get(0);
      db.writeMany(each(order.get("writes"), ScenarioDriver::update), Ack.GLOBAL);
      while (states.size() < order.get("writes").size()) {
        if (events.next() instanceof Event.Entry entry) {
          Write write = entry.writes().get(0);
          state = write.values().orElse(state.after(write));
          states.add(cells(state));
        }
      }
    }
    return states;
  }

  private static List<Integer> snapshot(Meridian db, String prefix, boolean forgets) {
    var sizes = new ArrayList<Integer>();
    try (Watch watch = db.watch(Filter.prefix(prefix), Cursor.snapshot())) {
      for (Event event : watch) {
        var page = (Event.SnapshotPage) event;
        if (page.first()) {
          sizes.clear();
        }
        sizes.add(values(page.entities().stream()));
        if (forgets) {
          db.forgetBookmark();
        }
        if (!page.more()) {
          break;
        }
      }
    }
    return sizes;
  }

  private static List<Long> watch(Meridian db, String prefix, long after, long through) {
    var positions = new ArrayList<Long>();
    try (Watch watch = db.watch(Filter.prefix(prefix), Cursor.after(after))) {
      for (Event event : watch) {
        if (event instanceof Event.Entry) {
          positions.add(event.position());
        }
        if (event.position() >= through) {
          break;
        }
      }
    }
    return positions;
  }

  private static Map<String, Object> transact(Meridian db, JsonNode order) throws Aborted {
    var runs = new AtomicInteger();
    TransactionFunction<List<Value>, Aborted> function =
        tx -> {
          runs.incrementAndGet();
          var seen = new ArrayList<Value>();
          for (JsonNode step : order.get("steps")) {
            runStep(db, tx, step, seen);
          }
          return seen;
        };
    Transacted<List<Value>> done =
        order.path("pipelined").asBoolean()
            ? db.transact(function, TransactOption.PIPELINED)
            : db.transact(function);
    return Map.of("position", done.position(), "runs", runs.get(), "seen", toJson(done.value()));
  }

  private static void runStep(Meridian db, Transaction tx, JsonNode step, List<Value> seen)
      throws Aborted {
    String kind = step.get(0).asText();
    String key = step.get(1).asText();
    String name = step.path(2).asText();
    Value operand = value(step.path(3));
    switch (kind) {
      case "get", "increment", "expect" -> {
        Value found = tx.get(key, name).orElse(null);
        if (kind.equals("increment")) {
          tx.write(Update.of(key).set(name, found == null ? 1 : found.asLong() + 1));
        } else if (kind.equals("expect") && !Objects.equals(found, operand)) {
          throw new Aborted();
        }
        seen.add(found);
      }
      case "search" -> seen.add(Value.of(String.join(" ", tx.search(key, value(step.get(2))))));
      case "try_get" -> {
        try {
          tx.get(key, name);
        } catch (MeridianException e) {
          // The step passes over it.
        }
      }
      case "meanwhile" -> db.writeIf(List.of(), List.of(set(Update.of(key), name, operand)));
      case "overtake" -> {
        if (!seen.contains(operand)) {
          db.write(set(Update.of(key), name, operand));
        }
      }
      case "set" -> tx.write(set(Update.of(key), name, operand));
      case "set_as_of" ->
          tx.write(set(Update.of(key), name, operand).setAsOf(step.get(4).asLong()));
      case "add" -> tx.write(Update.of(key).add(name, step.get(3).numberValue()));
      case "copy" ->
          tx.write(
              Update.of(key).copy(name, new Field(step.get(3).asText(), step.get(4).asText())));
      case "set_from" ->
          tx.write(set(Update.ofKeyIn(key, name), step.get(3).asText(), value(step.get(4))));
      case "remove" -> tx.write(Update.remove(key));
      case "erase" -> tx.write(Update.erase(key));
      case "require_at_most" ->
          tx.require(Condition.when(key, name).isAtMost(step.get(3).numberValue()));
      default -> throw new IllegalArgumentException(step.toString());
    }
  }

  private static Update set(Update update, String attribute, Value value) {
    return value == null ? update.unset(attribute) : update.set(attribute, value);
  }

  private static Update update(JsonNode write) {
    Update update = Update.of(write.get("entity").asText());
    for (Map.Entry<String, JsonNode> field : write.get("set").properties()) {
      update = set(update, field.getKey(), value(field.getValue()));
    }
    if (write.has("as_of_time")) {
      return update.asOf(Instant.parse(write.get("as_of_time").asText()));
    }
    return write.has("as_of") ? update.asOf(write.get("as_of").asLong()) : update;
  }

  private static Query query(JsonNode where) {
    Query query = Query.where();
    for (Map.Entry<String, JsonNode> field : where.properties()) {
      query = query.equalTo(field.getKey(), value(field.getValue()));
    }
    return query;
  }

  private static int values(Stream<Entity> entities) {
    return entities.mapToInt(entity -> entity.attributes().size()).sum();
  }

  private static <T> List<T> each(JsonNode items, Function<JsonNode, T> convert) {
    return items.valueStream().map(convert).toList();
  }

  private static Value value(JsonNode json) {
    return switch (json.getNodeType()) {
      case STRING -> Value.of(json.asText());
      case NUMBER -> Value.of(json.numberValue());
      case BOOLEAN -> Value.of(json.asBoolean());
      case OBJECT -> Value.of(Base64.getDecoder().decode(json.get("base64").asText()));
      default -> null;
    };
  }

  private static Object toJson(Object result) {
    if (result instanceof List<?> items) {
      return items.stream().map(ScenarioDriver::toJson).toList();
    } else if (result instanceof Transacted<?> done) {
      return done.position();
    } else if (result instanceof WriteResult ended) {
      return ended instanceof WriteResult.Written written
          ? (Object) written.position().orElse(0)
          : null;
    } else if (result instanceof OptionalLong position) {
      return position.isPresent() ? position.getAsLong() : null;
    } else if (result instanceof Value.Bytes bytes) {
      return Map.of("base64", bytes.value());
    } else if (result instanceof Value.Text text) {
      return text.value();
    } else if (result instanceof Value.Int whole) {
      return whole.value();
    } else if (result instanceof Value.Real real) {
      return real.value();
    }
    return result instanceof Value.Bool bool ? bool.value() : result;
  }
}
