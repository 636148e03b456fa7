# Commands under `sudo`

## The problem

A file that root makes in a node's folder is root's, and the node's owner may then be unable to use it. Release 0.4.0 had each place that makes a file call `NodeOwner`. Four scripts found four places
that did not, and a search found about twenty. RocksDB makes files that no Java code sees.

## Options

| Option | Verdict |
|---|---|
| Add the missing calls | No. The next new file brings the bug back, and RocksDB stays out of reach |
| Hand the whole folder over at exit | No. A kill skips it, and the owner's commands fail while root's service runs |
| Refuse to run | No. Port 443 needs root, and so may the disk that a backup goes to |
| Become the owner once ports and inputs are open | No. Commands open inputs late (a photo named on line 900), and outputs later still |
| `setpriv` in the launcher, with ambient capabilities | No. A shell script cannot tell which argument is the node's folder |
| Change the effective user | No. A child whose real and effective users differ is loaded in secure mode, where `keytool` may not find its libraries. Not tried |
| **Change only the identity that files are made with (`setfsuid`), and keep root's rights** | Chosen. The kernel does it for every file, RocksDB's too, from the moment it is made |

## What it takes

- The identity belongs to a thread, and is inherited. `Main` sets it before a command starts any. The JVM starts the threads of shutdown hooks, so `Sudo.onExit` sets it again.
- Root's rights and the owner's identity together are a risk: a link in the folder could win the owner a file in `/etc`. So the folder is searched first, and if a link leads nowhere, or to another user's file or folder, the command has only the owner's rights.
  A link that is planted during the command is not seen. Root has always followed such links, so `sudo` on the folder of a hostile user was never safe.
- A read with `--reader` keeps root's identity. What it opens is not for the node's owner, and it writes nothing in the folder.
- Outputs such as a backup now belong to the node's owner too, which is what putting one back needs.
- `NodeOwner` stays for an app that embeds a unit, whose threads are not ours to change, and for the two files of `keytool`, since a child starts as root again.
