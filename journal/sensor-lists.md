# Reading lists and imports as people have them

| Question | Choice | Why |
|---|---|---|
| A list that is not UTF-8 | Refuse, and name `--encoding` | Guessing turns a wrong guess into wrong district names |
| Two Unicode spellings of a district | One district, in NFC | They are the same text. Sensor ids are left as written, since devices send those bytes |
| `Old Port` beside `Old port` | Refuse the rarer, by row | Merging would hide a real difference, and keeping both splits a district's alerts |
| A position that cannot be right | Over 10 km, and ten times the usual distance, from its gateway's median; or far from the city, and in it with lat and lon swapped or a sign changed | A fixed radius refuses long-range radio. Distance from the city alone refuses a list of two towns |
| Several values of one sensor at one time, in `import` | Over 1%: refuse, and offer `--where`. Fewer: name them, and count them as missing | A row for each pollutant published ozone's 0.03 as PM2.5. Refusing every conflict would be a dead end for archives with a few |
| The hour that the clocks repeat | Name it, and count it as missing | Order would settle it only in a file that is sorted by time for each device |

A replay used to drop impossible values before its gateways saw them. They now reach the gateway, which counts them
as rejected, as a live one does.
