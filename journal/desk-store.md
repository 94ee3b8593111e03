# Trusting the desk's store

The store was the only record of the log. Testers showed three ways in which that fails: a share that is not mounted looks like an empty log,
a store that is put back forgets what was applied, and a write that fails may still arrive.

## The mark

`log/site.json` names the site by its authority's public key. A desk's bundle has no plan, so it lacks the site's id, and the certificate's text changes when it is renewed.

| Who may write it | Why not, or why |
|---|---|
| Whoever finds an empty store | That is the bug |
| Every `bundle --desk` | A bundle that is made while the share is away would mark the mount point |
| Only `bundle --desk`, and only for a first desk or a new address | Chosen. A mistyped new address still begins an empty log, so the command says that it does |

A store of 0.4.0.dev3 has no mark. Any program takes it up if it has an entry that one of the folder's own desks signed, or else no entries but validated files.
A write that races with an unmount could leave such files on a bare mount point. So a folder that has once seen the mark notes that, and never takes a store up again.
A mount point on which 0.4.0.dev3 has already written cannot be told from its store.

## The clerk's copy

| Option | Outcome |
|---|---|
| Edits name their entries | It changes a signed format, and misses requests that were `unchanged` or refused, which a second try could apply |
| Hold back older entries until the operator has looked | It needs a new command, and stops mutes |
| The clerk keeps its offers, decisions and changes in its own folder too | Chosen. It also keeps the day's count, and mends a damaged decision |

If the store and the site's folder are both put back to a time when a request waited, that request is still applied again.

## Order

The desk marks any entry whose write failed before it takes the next. A write that timed out can still arrive later than that.
Such an entry never got 202, so it is refused if a later one concerns the same device. The same rule covers those that 0.4.0.dev3 left unmarked.
