# A change of a link's settings left it without an epoch

**Found by.** A test on real processes.

**How it showed.** After new standbys, a link admitted every order and made no pairs, while `status` said `ok`. A first fix left the same for a station whose process was renamed.

**Cause.** An end stopped serving its epoch whenever it thought that a session might have changed. The lead opens another only if one really has.

**Fix.** An end compares the sessions themselves, and so needs no list of the settings that matter. `status` calls a link `failing` if it goes on admitting orders and makes no pairs for them, whatever the cause. The lead judges that, as a first version at the requester's end also blamed the link for a receiver that kept crashing.

**Cost.** None.

**Test.** tests/virtual/test_links_that_admit_serve.py.
