# Wrong results that the protocol cannot exclude

**Result.** Five caveats of the manual stay. For each, this entry gives the reason why no node can prevent it. The reasons are model-labelled.

| Caveat | Why no fix is possible | What was considered |
| --- | --- | --- |
| A node of 0.3.0 ignores `If-Match` (`old_node_ignores_precondition`) | It drops the header before it forwards or runs the command, so its peers and the bucket see the same bytes with and without it. A newer node could only refuse every command that has passed through 0.3.0, and such a fleet could not be upgraded under load | Serving no `ETag` before finalization: a client that sends `If-Match` only if it has a tag would then write unconditionally on every node, where newer nodes now answer 503 |
| A caching proxy removes `If-Match` from a query, and `If-Unmodified-Since` has no effect | The node never sees the first. RFC 9110, section 13.1.4, requires ignoring the second if there is no modification date | |
| Behind a repeating proxy, an unrecorded error is not final | The error describes one attempt, and the node cannot know of a copy that is still in the proxy. Only a write can bind that copy, and these are the errors for which nothing can be written, or which another version may accept | Every final outcome has `Cell-Outcome-Recorded`, and the client libraries take all others for unknown |
| A command applies twice if it is repeated after the key's retention, or without a key | The repeat equals a new command. Before finalization the retention is 2 minutes, because an owner of 0.3.0 drops longer-lived keys | `Cell-Deadline`, which the client libraries send, makes a late attempt fail |
| The tools and a resumed node of 0.3.0 report a finalized fleet as damaged | That is how format 2 keeps 0.3.0 from misreading it, and released code cannot be changed | A newer node fences such a process |

Three further caveats are defined behavior, and no wrong answer:

- `getCurrentTime()` can step back by seconds, because it is each owner's upper bound of the store's date.
- A handler's `RejectionException` rolls back all that the handler did, including its reply, as a command's does.
- Bytes after a gzip body's last complete member are ignored, as by `gzip -d` and the JDK. A cut or damaged member is refused, and so is the incomplete JSON that a lost member leaves.

## Second reader

Another model tried to refute each reason. It found no fix for the unrecorded errors or the tools of 0.3.0, and proposed these for the others. None is built.

| Proposal | Why not |
| --- | --- |
| Serve no `ETag` before finalization | As above: it turns a 503 into an unconditional write, and a client can still use `Cell-Version` |
| A header `Cell-If-Match`, which caches do not remove | A feature, and it helps only clients that send it. `If-Match` would stay as it is |
| Require keys with a timestamp, and refuse old ones | `Cell-Deadline` is that, and requiring it would refuse every plain HTTP client |
| A time that only grows, from an upper bound in lease renewals and handoffs | It would work, but every takeover would wait for that bound, and the manual promises no such order |
| 400 for trailing bytes after gzip | Possible, but no argument is misread today |
