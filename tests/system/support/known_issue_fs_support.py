"""Helpers that test_known_issues_fs.py shares with other test modules."""


def get_error_number(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
    return 0
