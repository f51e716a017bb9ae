"""A whole cluster on one machine, in network namespaces. docs/testing/lab.md is the manual.

`fault` and `status` run against the clock, so the modules that they use import little.
"""


class LabError(Exception):
    """Its text is for the user, and is printed as it stands."""


class ServiceAtFault(LabError):
    """The lab did as it was asked, and the service in it didn't do what was expected."""


class ClientHarmed(ServiceAtFault):
    """A checking client may have met worse than a wait: a wrong answer, none at all, or a reset."""
