# A fetch that races a photo's first share gives its ciphertext

Status: open

**Found by** a reading of `HubClient.fetch`. It has not been reproduced, and no test shows it.

**Cause.** The client learns from an attachment's status whether it is encrypted. If no hub had a share then, the status names no record. If the shares arrive before the fetch, the ciphertext is given as the file.

**What is left to do.** When the status found no share, ask it again once the fetch has begun.
