//! Generates the gRPC code from `proto/`, with no need for protoc.

use std::fmt::Write;
use std::path::Path;

/// In protobuf's own descriptors.
const TYPE_BYTES: i32 = 12;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let root = "../../proto";
    println!("cargo::rerun-if-changed={root}");
    let mut files = protox::compile(["meridian/v1/service.proto"], [root])?;

    // Which fields hold messages, for `proto::codec` to count a request's parts by.
    let mut nesting = String::from("match (message, number) {\n");
    for message in files.file.iter().flat_map(|file| &file.message_type) {
        for field in message.field.iter().filter(|it| it.r#type().as_str_name() == "TYPE_MESSAGE") {
            let inner = field.type_name().trim_start_matches(".meridian.v1.");
            writeln!(nesting, "({:?}, {}) => Some({inner:?}),", message.name(), field.number())?;
        }
    }
    std::fs::write(
        Path::new(&std::env::var("OUT_DIR")?).join("nesting.rs"),
        nesting + "_ => None }",
    )?;

    // On the wire a message is bytes. As such, `proto::entries` can spell these more cheaply.
    let messages = files.file.iter_mut().flat_map(|file| &mut file.message_type);
    let fields = messages.flat_map(|message| &mut message.field);
    for field in fields.filter(|field| field.type_name() == ".meridian.v1.Entry") {
        (field.r#type, field.type_name) = (Some(TYPE_BYTES), None);
    }

    let mut config = tonic_prost_build::Config::new();
    config.enable_type_names().bytes(["."]);
    tonic_prost_build::configure()
        .build_transport(false)
        .codec_path("crate::proto::Codec")
        .compile_fds_with_config(files, config)?;
    Ok(())
}
