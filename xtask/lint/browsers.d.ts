// What browsers have, and TypeScript's own library still lacks.

interface JSON {
  rawJSON(text: string): object;
}
