/* One configuration that alters results, on N registrars. Must a node that starts after it was decided find it?

   A registrar may lose its disk unless another has lost its own and not yet read the chain again. It cannot tell,
   so it answers readers meanwhile, as it must after a power cut.
   Writer and reader each ask twice, and count a registrar only if one boot gave both answers.
    -DWITHOUT=n takes out a rule. */

#define N REGISTRARS
#define LOSSES 3
#define BIT(n) (1 << (n))
#define COUNT(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1) + ((m) >> 5 & 1))
#define READ (N / 2 + 1)
#define WRITE (N + 2 - READ - (WITHOUT == 171))

byte has, once, twice, same_boot, heard, read_once, read_twice, read_boot, losses;
byte lost = 255;
bool decided, found;

active [N] proctype registrar() {
    byte n = _pid;
end:
    do
    :: d_step { !twice && COUNT(once) < WRITE && !(once & BIT(n)) ->
            has = has | BIT(n); once = once | BIT(n); same_boot = same_boot | BIT(n) }
    :: d_step { COUNT(once) == WRITE && !decided && (once & ~twice & BIT(n)) && ((same_boot & BIT(n)) || WITHOUT == 172) ->
            twice = twice | BIT(n); decided = twice == once }
    :: d_step { lost == 255 && losses < LOSSES ->
            losses++; lost = n; heard = BIT(n); has = has & ~BIT(n); same_boot = same_boot & ~BIT(n);
            read_boot = read_boot & ~BIT(n) }
    :: d_step { lost != 255 && !(heard & BIT(n)) -> heard = heard | BIT(n);
            if :: (has & BIT(n)) && WITHOUT != 173 -> has = has | BIT(lost) :: else fi;
            if :: COUNT(heard) >= READ -> lost = 255; heard = 0 :: else fi }
    :: d_step { decided && COUNT(read_once) < READ && !(read_once & BIT(n)) ->
            read_once = read_once | BIT(n); read_boot = read_boot | BIT(n); found = found || (has & BIT(n));
            assert(WITHOUT != 174 || COUNT(read_once) < READ || found) }
    :: d_step { COUNT(read_once) == READ && (read_once & ~read_twice & read_boot & BIT(n)) ->
            read_twice = read_twice | BIT(n); found = found || (has & BIT(n));
            assert(read_twice != read_once || found) }
    od
}
