//! Generates the messages and the gRPC client from `proto/`, with no need for protoc.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let root = "proto";
    println!("cargo::rerun-if-changed={root}");
    let files = protox::compile(["meridian/v1/service.proto"], [root])?;
    let builder = tonic_prost_build::configure().build_transport(false).build_server(false);
    Ok(builder.bytes(".").compile_fds(files)?)
}
