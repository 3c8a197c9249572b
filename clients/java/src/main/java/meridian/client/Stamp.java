package meridian.client;

/** Says where and when an id was made. Only the stamp's region takes a plain write that has it. */
record Stamp(String text, int region) {}
