//! The gateway's four parts know no call, which Rust's visibility cannot hold between sibling modules.

use std::path::Path;

#[test]
fn no_part_of_the_gateway_names_a_call_or_the_gateway_itself() {
    let gateway = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/gateway");
    for part in ["region", "admission", "stores", "log"] {
        for file in std::fs::read_dir(gateway.join(part)).unwrap() {
            let path = file.unwrap().path();
            let source = std::fs::read_to_string(&path).unwrap();
            for forbidden in ["calls::", "Call::", "impl Gateway", "mut Gateway", "mut Parts"] {
                assert!(!source.contains(forbidden), "{} has `{forbidden}`", path.display());
            }
        }
    }
}
