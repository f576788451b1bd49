# Version 0.7.0 on hosts that are short of CPU

## The question

On 16 hosts of eight cores that are short of CPU, at [the country's](country.md) load for each host, does 0.7.0 fulfil more orders than 0.6.0 (5ab01d3d)? The target is 1.3 times as many.
Are its chances true there, with pooled failures of at most 1.25 times those stated, and is its audit clean?

One machine cannot say. Made-up stalls on one machine once suggested that the pace lost the orders, and real hosts showed the opposite. This version changes both the pace and the risk of stalls.
So we play `field --scale 7` for 20 s with its folders in memory, and alternate the versions on the same hosts, three times each.
