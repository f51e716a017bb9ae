# Bug 338: a primary that can't send its image goes alone

Open. One of 13,000 seeds with deploys showed it.

Only the image's lane of the primary's link was cut, for 1.8 s, while a deploy's checkpoint was on its way. The primary blamed the cost of checkpoints, and dropped its backup.
The warm spare could not be sent its changes either, and asked the standby to take over only when the primary's turn had ended. The primary went alone 10 ms later, before the standby had claimed the service.
It is not known whether that needs a deploy.
