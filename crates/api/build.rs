//! Generates the messages and the gRPC client from `proto/`, with no need for protoc.

use std::path::Path;

use protox::prost::Message;

#[allow(clippy::disallowed_methods, reason = "a build script writes files")]
fn main() -> Result<(), Box<dyn std::error::Error>> {
    let root = "proto";
    println!("cargo::rerun-if-changed={root}");
    let files = protox::compile(["meridian/v1/service.proto"], [root])?;
    let descriptors = Path::new(&std::env::var("OUT_DIR")?).join("descriptors.bin");
    std::fs::write(descriptors, files.encode_to_vec())?;
    let builder = tonic_prost_build::configure().build_transport(false).build_server(false);
    Ok(builder.bytes(".").compile_fds(files)?)
}
