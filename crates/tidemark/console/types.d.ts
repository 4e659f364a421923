// The parts of the API's answers that the console reads. Only the type checker uses this file.

interface Row {
  key: string;
  registers: Record<string, unknown>;
  counters: Record<string, unknown>;
  sets: Record<string, string[]>;
  /** Set by the console, on what it shows in place of a row that must be read in pages. */
  isTooLarge?: boolean;
}

interface Page {
  rows: Row[];
  too_large?: string[];
  next: string | null;
  stale: boolean;
}

interface Change {
  key: string;
  row: Row | null;
}

interface ProcessStatus {
  name: string;
  tide: number;
  tidemark: number;
  gathering: boolean;
  alarm: { object: string; reason: string } | null;
}

interface ReplicaStatus extends ProcessStatus {
  role: "replica";
  region: string;
  ready: boolean;
  log: number | null;
  age_ms: number | null;
  gatherer: { name: string; role: string };
  snapshot: { compactor: string; tide: number; bytes: number };
  logs: LogStatus[];
  indexes: IndexStatus[];
}

interface CompactorStatus extends ProcessStatus {
  role: "compactor";
  compacting: boolean;
  snapshot_tide: number;
  snapshot_bytes: number;
}

type Status = ReplicaStatus | CompactorStatus;

interface LogStatus {
  log: number;
  name: string;
  region: string;
  damaged: boolean;
}

interface IndexStatus {
  table: string;
  name: string;
  fields: string[];
  state: string;
  progress: number;
}

interface Overview {
  places: Place[];
  spare_places: number | null;
  logs: LogLag[];
}

interface Place {
  name: string;
  role: "home" | "mirror" | "quorum";
  used: boolean;
  round_trip_ms: number | null;
  error: string | null;
  objects: number | null;
  bytes: number | null;
  missing_files: number | null;
}

interface LogLag {
  log: number;
  lag_ms: number | null;
  lag_may_be_more: boolean;
  silent_ms: number;
}

/** Access to a number's source text, which TypeScript's own declarations lack. */
interface JSON {
  parse(
    text: string,
    reviver: (key: string, value: unknown, context?: { source: string }) => unknown,
  ): any;
  rawJSON(text: string): unknown;
}
