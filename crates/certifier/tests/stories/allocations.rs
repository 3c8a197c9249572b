//! Nine hubs certify each transaction, so one allocation there is nine in the cluster.

use super::*;

#[test]
fn a_transaction_that_commits_makes_no_allocation_in_a_hub() {
    let StoryHarness { cluster, mut certifier, .. } = StoryHarness::new();
    let filter = WriteFilter::new(cluster.stripes().len());
    let allocations_in_fold = |fold: u64| {
        let proposals = (0..1_000).map(|client| {
            let entity = format!("a/key/that/is/too/long/to/be/held/inline/{fold}/{client}");
            let clauses = ["read=$.status@0", "if=$.slot:null", "set=$.slot:$", "set=$/b.holder:$"];
            let clauses = clauses.map(|clause| clause.replace('$', &entity));
            let id = RequestId { client: format!("{client:032}").into(), sequence: fold };
            let idempotency_key = IdempotencyKey::new(id, fold);
            Proposal { idempotency_key, ..proposal("t", &clauses.each_ref().map(String::as_str)) }
        });
        let proposals = Proposals::pack(proposals, cluster.attributes());
        let proposals = vec![(Region(0), Position(fold * 1_000), proposals)];
        let batch = ProposalBatch { proposals, ..ProposalBatch::default() };
        let counted = allocation_counter::measure(|| {
            let certification = Certification::new(batch, Default::default(), &cluster, &filter);
            let batch = certifier.certify_fold(certification);
            assert!(batch.verdicts.iter().all(|verdict| batch.writes(verdict).count() == 2));
            batch.commit_batches(&cluster);
        });
        counted.count_total
    };
    // The first fold brings the clients' names.
    let [_, allocations] = [1, 2].map(allocations_in_fold);
    assert!(allocations < 50, "{allocations} for a thousand transactions");
}
