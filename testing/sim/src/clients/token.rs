//! Some clients hold tokens, and their calls go through the real authorization check.
//!
//! That check can only refuse a call, or attach a key scope and a scoped id to it. Those are enforced
//! elsewhere: by a certifier at the commit, by each shard of the index, and by
//! the dedup tables. The oracle is told what the token allows, and never trusts the call's own
//! key scope.

use std::num::NonZeroU32;

use meridian_api::trust::{Claims, Quota, Rights};
use meridian_model::Key;
use meridian_model::api::Call;
use serde_json::json;

use crate::rng::SimRng;

/// Each leaves out a few entities, so that most calls get in and some pointers lead outside.
const PREFIXES: [&[&str]; 4] = [
    &["s"],
    &["container/", "slot/", "shipment/0"],
    &["container/", "shipment/", "slot/0", "slot/1"],
    &[""],
];

#[derive(Clone, Debug)]
pub(crate) struct SimToken(Claims);

impl SimToken {
    pub(super) fn draw(rng: &mut SimRng, holder: &str) -> Self {
        let [read, write] =
            [(); 2].map(|()| rng.pick(&PREFIXES).iter().map(|it| Key::from(*it)).collect());
        let rights = Rights { erase: Vec::clone(&read), read, write, ..Rights::default() };
        // A few requests that are not settled will fill it.
        let ids_kib = NonZeroU32::new(rng.pick(&[0, 1, 1, 2]));
        let claims = json!({
            "sub": holder, "exp": u64::MAX, "aud": "", "generation": 0,
            "rights": rights, "quota": Quota { ids_kib, ..Quota::default() },
        });
        Self(serde_json::from_value(claims).expect("those are all the claims"))
    }

    pub(crate) fn holder(&self) -> &Key {
        &self.0.holder
    }

    pub(crate) fn has_small_quota(&self) -> bool {
        self.0.quota.ids_kib.is_some()
    }

    pub(crate) fn rights(&self) -> &Rights {
        &self.0.rights
    }

    /// The call as a gateway gets it; `None` if it is forbidden.
    pub(super) fn admit(&self, mut call: Call) -> Option<Call> {
        self.0.confine(&mut call).ok().map(|()| call)
    }
}
