# Several nodes a server

Fifteen nodes on 32 cores have two cores each, and so had the young generation of a small machine. They now get [the larger one](deferred-copies.md).
