# Huge pages for the cache

**The problem.** A node's profile is flat, and its top entries all wait for memory: the index's probe, the heap, the queues, and prefetch instructions themselves. In a virtual machine each such wait may walk two sets of page tables.
[Three trials](memory.md#huge-pages) had found nothing, and [a fourth](processor-cache.md) a twentieth, at a risk to the bound on memory.

**The roofline.** A bare program chased pointers through 160 MB. A load took 247 to 275 ns from ordinary pages and 176 to 186 from huge ones. Independent loads gained nothing.
But making a huge page resident took 5.3 ms on that busy host, against 1.3 ms for 512 ordinary ones. So no thread that serves may fault one in.

## The options

Separate runs differ by more than the gain. So two nodes of one cluster ran at the same moment on the same cores, each in 256 MB over a million players, with 35% writes, and then again with their places swapped. The machine was busy.

| | result |
| --- | --- |
| all of the allocator's memory, never given back, with `--memory 1gb --cache 150mb`: the upper bound | 8 and 11% less user time, and 400 MB resident where the other had 220 |
| all of the allocator's memory (`thp:always`), in 256 MB | The cache fell from about 158 MB to 104 and 79, and disk reads rose by 15 and 25%. Only 12 to 16 MB stayed huge |
| **most of the cache's slabs** | The loop took 5.6, 1.5, 5.7 and 2.0% less time; the smaller figures are of the node that had more to merge. The client thread did not change. 124 to 132 MB were huge, and peak memory was the same |
| collapsing full ranges in the background | Not built. Whoever touches the range waits for the copy, and each slab that is freed splits a page again |

So the slabs give under half of the bound. The rest must lie in the index's cells, the store's filters and small objects, which share the allocator's pages with buffers that come and go. [The indexes have since been given huge pages](one-core-of-twelve.md#indexes-in-huge-pages).
A cache of many gigabytes should gain more, since its page tables fit no processor cache. We have not tried one.

## Keeping the bound on memory

The cache's budget moves by about 10 MB all the time, and by far more before a large operation.

- 12 MB of slabs, and a ninth of the rest, always come from the allocator. Compaction empties those first, so usual movements split nothing, and a small cache has no huge page.
- Once the unused slabs in huge pages pass one page and a 64th, pages are split and those slabs given back. A split page takes no new slabs and ends with its last, so huge pages return as the cache turns over.
- `MADV_DONTNEED` on a part of a huge page lowers the resident size at once, but the kernel splits and frees the page only under pressure. `MADV_FREE` before it splits the page there and then.
- A page is marked `MADV_NOHUGEPAGE` once it is resident, or the kernel's own thread would fill its holes again.
- A worker makes each page resident. Until it has, slabs come from the allocator.
