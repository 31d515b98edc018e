# A harmless `chmod` gave a group member ESTALE

Found by an independent test of the client, model-labelled. It is a regression of `14db508`. A user outside the daemon's PID namespace needed a supplementary group, and another node alternated the modes 2770 and 2775. ESTALE ended 16 of 800 calls.

A call that overlaps the change uses the kernel's one retry. That retry was then [the first locked request after the change](revoked-permission-after-stall.md), and got no approval either.

The approval is now withheld only if the owner or group has changed, the sticky bit is new, or a class of users has lost the pair of write and search bits.
`test_supplementary_group_outside_the_pid_namespace_works_during_a_remote_chmod` fails without the fix, and the script of the find passes.

With the modes 2770 and 2777, 5 of 800 calls still fail. The daemon cannot tell the member from a user who has lost the permission, or a retry from another thread's stalled call. A revert would let that user remove files, which is worse.
`test_group_member_is_not_refused_while_others_lose_their_permission` is the expected failure.
