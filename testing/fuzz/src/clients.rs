//! What clients send, all the way into a gateway; and what they are sent.

use meridian_api::frames::{self, Deframer};
use meridian_api::json::{self, Endpoint};
use meridian_api::proto::{self, MESSAGE_BYTES, v1};
use meridian_model::api::{Call, CallRequest, CallResponse, PageToken, Reply};
use meridian_model::{Bookmark, Format, codec};
use prost::Message;

use crate::recording::{CALLS, GATEWAY, Stimulus, recording};
use crate::{FuzzTarget, seal};

pub(crate) const JSON: FuzzTarget = FuzzTarget {
    name: "json",
    seeds: || {
        // Otherwise the first input might make it, and be charged for its memory.
        recording();
        CALLS.iter().map(|(_, body)| body.as_bytes().to_vec()).collect()
    },
    run: |input| {
        let requests = Endpoint::PATHS.iter().flat_map(|(_, endpoint)| endpoint.parse(input));
        requests.map(call).count() > 0
    },
    rounds: 20_000,
};

pub(crate) const SESSION: FuzzTarget = FuzzTarget {
    name: "session",
    seeds: || {
        let frame = |request: &CallRequest| {
            let mut frame = Vec::new();
            frames::put_request(1, request, request.timeout, &mut frame).expect("it was sent");
            frame
        };
        let encode = |request: &CallRequest| {
            let requests = Vec::from_iter(v1::Request::decode(&frame(request)[12..]));
            v1::SessionRequest { requests, ping: true }
        };
        let requests = recording().requests.iter();
        requests.flat_map(|request| [frame(request), encode(request).encode_to_vec()]).collect()
    },
    run: |input| {
        let (mut deframer, mut requests) = (Deframer::default(), Vec::new());
        let _ = input.chunks(7).try_for_each(|piece| {
            let read = |_, body: &[u8]| {
                requests.extend(frames::read_request(body));
                true
            };
            deframer.feed(piece, MESSAGE_BYTES, read).map(drop)
        });
        let _ = proto::decode_watch(input);
        let session = proto::decode_session(&input.to_vec().into());
        let batched = session.into_iter().flat_map(|(_, requests)| requests);
        requests.extend(batched.flat_map(|(_, request)| proto::decode_request(&request)));
        requests.into_iter().map(call).count() > 0
    },
    rounds: 20_000,
};

pub(crate) const RESPONSE: FuzzTarget = FuzzTarget {
    name: "response",
    seeds: || recording().responses.iter().cloned().map(encode_response).collect(),
    run: |input| proto::decode_response(input).is_ok(),
    rounds: 100_000,
};

/// Bookmarks and page tokens. Their checksums stop accidents, but anybody can forge one.
pub(crate) const TOKEN: FuzzTarget = FuzzTarget {
    name: "token",
    seeds: || {
        let mut seeds = Vec::new();
        for response in &recording().responses {
            seeds.push(codec::encode(&response.bookmark).into());
            if let Reply::Search { next_page: Some(PageToken(text)), .. }
            | Reply::History { next_page: Some(PageToken(text)), .. } = &response.reply
            {
                let byte = |at| u8::from_str_radix(&text[2 * at..][..2], 16).expect("it is hex");
                seeds.push(crate::unseal(&Vec::from_iter((0..text.len() / 2).map(byte))).to_vec());
            }
        }
        seeds
    },
    run: |input| {
        let _ = String::from_utf8_lossy(input).parse::<Bookmark>();
        let text = |format| {
            String::from_iter(seal(format, input).iter().map(|byte| format!("{byte:02x}")))
        };
        let bookmark = text(Format::Bookmark).parse::<Bookmark>().ok();
        let forge = |mut request: CallRequest| {
            if let Call::Search { page, .. } | Call::History { page, .. } = &mut request.call {
                *page = bookmark.is_none().then(|| PageToken(text(Format::PageToken)));
            }
            Stimulus::Call(CallRequest { bookmark: bookmark.clone(), ..request })
        };
        replay(recording().requests.iter().cloned().map(forge).collect());
        bookmark.is_some()
    },
    rounds: 3_000,
};

fn encode_response(response: CallResponse) -> Vec<u8> {
    let mut bytes = Vec::new();
    proto::encode_response(&Ok(response), &recording().cluster, &mut bytes);
    bytes
}

fn call(request: CallRequest) {
    replay(vec![Stimulus::Call(request)]);
}

/// The calls take the place of the first that was recorded, and so are given its answers.
fn replay(calls: Vec<Stimulus>) {
    let recording = recording();
    let is_call = |(_, event): &(_, Stimulus)| matches!(event, Stimulus::Call(_));
    let first = recording.histories[&GATEWAY].iter().position(is_call).expect("calls were made");
    for response in recording.replay(GATEWAY, first, calls).responses {
        json::response(&response, &recording.cluster);
        encode_response(response);
    }
}
