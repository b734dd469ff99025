/**
 * The TypeScript client of Lockstep, for Node.
 *
 * Every write carries an id, so the client may send it as often as it likes: again after a failure,
 * or to a second sequencer when the first goes quiet. A request that did not commit, or is not known
 * to have, throws a `LockstepError`.
 */

export { Aborted, LockstepError, Refused, Saved, Unknown } from "./answer.js";
export type { Committed, Module, Position, Row } from "./answer.js";
export { connect } from "./client.js";
export type { Client, GetOptions, RequestOptions, TimeoutOptions } from "./client.js";
export type { FeedOptions, FeedPage, FeedTransaction, FeedWrite } from "./feed.js";
export type { ConnectOptions } from "./node.js";
export { Call, Read, Update } from "./operation.js";
export type { CallKeys, Data, Operation, Range, ReadKeys } from "./operation.js";
export type { WatchOptions, WatchUpdate } from "./watch.js";
