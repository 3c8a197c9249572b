//! Which build each node runs. All run the same code here, so what is tracked is where records in
//! the new formats could have gone: any message may carry whatever its sender holds.

use std::cell::Cell;

use meridian_model::Edition;
use meridian_steward::NodeEditions;

use super::{NodeIndex, World};

pub(super) struct SimBuild {
    pub(super) newest: Edition,
    /// The newest that is on the node's disk.
    pub(super) held: Cell<Edition>,
    /// It has stopped by itself, since the cluster requires a newer one.
    has_exited: bool,
}

impl SimBuild {
    pub(super) fn knowing(newest: Edition) -> Self {
        Self { newest, held: Cell::default(), has_exited: false }
    }

    pub(super) fn meet(&self, edition: Edition) {
        self.held.set(self.held.get().max(edition));
        assert!(self.held.get() <= self.newest, "an old build has met a new format");
    }
}

impl World {
    /// Restarts the node on a build that knows this edition.
    pub(crate) fn install(&mut self, node: NodeIndex, newest: Edition) {
        if !std::mem::take(&mut self.nodes[node].build.has_exited) {
            self.kill_node(node);
        }
        self.narrate(format_args!("node {node} gets a build of edition {newest}"));
        self.nodes[node].build.newest = newest;
        self.restart_node(node);
    }

    pub(crate) fn nodes_built_before(&self, edition: Edition) -> Vec<NodeIndex> {
        self.cluster.present_nodes().filter(|it| self.nodes[*it].build.newest < edition).collect()
    }

    pub(crate) fn editions(&self, node: NodeIndex) -> Option<NodeEditions> {
        let (newest, in_force) =
            (self.nodes[node].build.newest, self.nodes[node].cluster.editions());
        self.is_up(node).then_some(NodeEditions { newest, in_force })
    }

    /// Returns whether the node has stopped.
    pub(super) fn exit_unless_it_knows(&mut self, node: NodeIndex, required: Edition) -> bool {
        let is_unfit = self.nodes[node].build.newest < required;
        if is_unfit {
            self.nodes[node].build.has_exited = true;
            self.kill_node(node);
            self.coverage.note("upgrade: old build shut out");
        }
        is_unfit
    }

    pub(super) fn understands(&self, receiver: NodeIndex, sender: NodeIndex) -> bool {
        self.nodes[sender].cluster.editions().required <= self.nodes[receiver].build.newest
    }
}
