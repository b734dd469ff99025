# L36: a volume that was mounted late was overwritten

- **Found by** a study of public reports of outages, by a model. 0.2.0 has it too.
- **How it showed.** One replica had been down for a while. After a power cut its siblings started on their empty mount points, and their volumes came 4 s later. Each volume then held 6 or 7 KiB, of 11 to 41 MiB, and the partition was lost.
  With other volumes late, the nodes waited until someone restarted them.
- **Cause.** The folder was locked through a descriptor, but its files were opened by path. A checkpoint of the empty store replaced `MANIFEST` on the volume, and the next start removed the tables that it did not list.

## The fix

A `Folder` locks two directories, itself and its `data`, and gives out only paths under `/proc/self/fd/N`. A thread compares both with the operator's paths four times a second, and the node restarts by `exec` if either differs.
Safety does not depend on that thread. The restart drops `--trust-disk`, `--adopt-log` and `--joining`, which were said of the former folder.

| Option | Verdict |
|---|---|
| Compare the path with the descriptor before each write | a race remains, and each new writer must remember to do it |
| `chdir` | gives one directory for each process, and a node has two |
| `openat` everywhere, by `cap-std` | as safe, but changes every signature that takes a path, in five crates. Code that is added later could still take the operator's path |
| Paths under `/proc/self/fd` | chosen. Whatever derives a path from the folder's is safe unchanged. It needs `/proc`, and messages must pass the path through `shown` |

Four things escaped the descriptors, and were changed:

- The table of tokens was written through `canonicalize`, which gives the operator's path back.
- Setting data aside renamed `data`, a name that may lead elsewhere by then. Now the files always move, as they did on a volume, and one of two mechanisms is gone.
- Checks of an unlocked folder mended `founding`, and a node that asked its peers for its address could store `membership`.
- The threads that write `clock`, `branches` and `tokens` can outlive the folder, and a closed descriptor's number goes to the next directory. So it is never closed: `/dev/null` takes its place.

A name that leads nowhere causes no restart, unless the folder has been deleted. Between the two steps of `mv node old; mv new node`, a restart would make an empty `node`, and the second step would move `new` into it.

## The note and the registrars

Neither needed a change. A sequencer on an empty folder promises nothing and enrols nowhere until peers with logs have helped it, so the real log is not outdated by a wait.
If it has caught up on the mount point, the real log *is* outdated, and catches up like any old disk.

## The commands

`restore` holds its folders open until they are full, and fails if one was replaced. It and `resize --dir` delete only through a locked descriptor. `replace`, `join` and the move that `up` finishes write through one.
`migrate` still works by path. By reading, it builds in a folder of its own, and switches only a folder that holds its note of a finished conversion.

## Tests

`volume_mounts_late` has 11 cases: mounts at the folder and at `data`, for two replicas, one, two and three sequencers and all nodes, an unmount, a rename, a moved link and a link to nothing.
Ten were run on `fcd08019`, and all showed: no read was answered until a restart, and in two none afterwards either. All 11 are clear now.

## What remains

- What a node stored on the mount point stays there, hidden. It is not deleted, since after an unmount it is the volume that is hidden. A later start without the volume takes it for an old disk.
- A node that may not write to its empty mount point exits, and needs a supervisor.
