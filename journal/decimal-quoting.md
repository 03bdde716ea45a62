# The owner quotes decimals

**Decision.** `Cell-Decimals: string` travels with the request, and the cell's owner writes the result in that form.

## The problem

The entry node quoted the decimals that its own application version declares. During a deploy, an old entry node passed a new version's
`BigDecimal` on as a number, which a generated client then rounded or refused.

## Options

| Option | Result |
| --- | --- |
| The owner sends the paths of its decimals, and the entry node quotes them | A replay by an owner of another version has the wrong paths, unless each idempotency record stores them |
| The owner quotes after it has stored the reply | It would parse large results on the event loop, and has the same fault in a replay |
| **The method's result is encoded in the requested form** | Chosen. It needs no second parse, and a repeated request gets the same bytes from any version |

The header is not part of a key's fingerprint, so a repeat may ask for the other form. The entry node therefore still converts the decimals that it knows:
it quotes them, which also covers an owner of 60a4fa4, and it unquotes them in a replay without the header.

## What remains

Both need a deploy in progress, and affect only a decimal that the entry node's version lacks: a node of 60a4fa4 takes part, or a client changes the header between the
attempts of one command.

## Tests

`DecimalResultTest` and `DecimalQuoterTest`.
