# Bug 414: an old lost ping kept a backup from stopping

Fixed. A fresh seed with overlapping faults never ended.

A primary doesn't let its backup go while the gateway's last answers were all to that backup. This machine had been cut off from the clients as the primary, and later had that role again. With no `service.gateway` and no clients, nothing was pinged any more, so the old finding stood for ever.

It now lapses after a second without an answer. The script `stop_after_pings_end` failed with 8 of 200 seeds, and now with none of 400.
