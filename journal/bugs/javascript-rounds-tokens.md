# After a salvage, JavaScript's Redis clients round tokens

Status: fixed

**Found by** the tester of outside tools, a model.

**How it shows.** With ioredis and node-redis, 174 to 179 of 200 deletes got `STALE_TOKEN`. A loop's number was rounded even without a salvage.

**Cause.** Those clients give a Redis integer as a double, and a salvage lifts tokens past 2^53.

**Fix.** A token or worker's id from 2^53 on is a decimal string. Loops' numbers and the ids that evbuf draws stay below that. Strings for all tokens would be more uniform, but would break every program that reads them as integers today.

**Test.** `RespWriterTest`.
