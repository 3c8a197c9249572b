# Two seconds of removals stopped searches for a minute

An independent test under stress found it.

**How it showed.** With 1,024 searchable attributes, one client removed 1,000 entities in each transaction. Searches in another region were then refused for 56 to 98 s.

**Cause.** To an index, a removal changes every searchable attribute. Flow control counted it as a quarter of a term, so 102 million changes were admitted as 25,000.

**Fix.** Gateways claim, and indexes report, one term for each index. Recording a removal once for the entity would be cheaper, but changes the index's format and every reader of it.

**Test.** `a_removal_claims_a_term_for_each_searchable_attribute`, in `crates/roles/tests/gateway/admission.rs`.

**Cost.** Removals are admitted only as fast as the indexes apply them. In that story, on a busy machine, two transactions were sent in 2.7 s, and no search waited.
